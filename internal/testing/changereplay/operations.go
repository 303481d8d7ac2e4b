package changereplay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// takeIndex removes a field of operation. A repeated patch can exceed the length of a later value, which a later line replaces.
func takeIndex(operation object, name string, limit int) int {
	index, _ := strconv.Atoi(fmt.Sprint(operation[name]))
	delete(operation, name)
	return min(index, limit)
}

func removeRange(elements []any, operation object) []any {
	return slices.Delete(elements, takeIndex(operation, "start", len(elements)), takeIndex(operation, "end", len(elements)))
}

func applyOperation(fields, operation object) {
	name := operation["op"]
	delete(operation, "op")
	if stream, isStream := fields["stream"].(object); isStream {
		applyStreamOperation(stream, name, operation)
		return
	}
	members := fields["members"].([]any)
	switch name {
	case "put", "remove":
		members = slices.DeleteFunc(members, func(member any) bool {
			return getBytesField(member.(object), "member") == getBytesField(operation, "member")
		})
		if name == "put" {
			members = append(members, operation)
		}
	case "remove_range":
		if fields["type"] == "zset" {
			sortMembers(members)
		}
		members = removeRange(members, operation)
	case "insert":
		members = slices.Insert(members, takeIndex(operation, "index", len(members)), any(operation))
	case "set":
		index := takeIndex(operation, "index", len(members))
		members = slices.Replace(members, index, min(index+1, len(members)), any(operation))
	}
	fields["members"] = members
}

func removeElement(parent object, list, field string, value any) {
	elements, _ := parent[list].([]any)
	parent[list] = slices.DeleteFunc(elements, func(element any) bool { return fmt.Sprint(element.(object)[field]) == fmt.Sprint(value) })
}

// findElement inserts a missing element, with an empty list children unless that name is empty. Lists are ordered by name or ID.
func findElement(parent object, list, field string, value any, children string) object {
	elements := parent[list].([]any)
	index, isFound := slices.BinarySearchFunc(elements, fmt.Sprint(value), func(element any, text string) int {
		other := fmt.Sprint(element.(object)[field])
		if field != "id" {
			return cmp.Compare(other, text)
		}
		var left, right [2]uint64
		_, _ = fmt.Sscanf(other+" "+text, "%d-%d %d-%d", &left[0], &left[1], &right[0], &right[1]) // The comparison with the export fails otherwise.
		return slices.Compare(left[:], right[:])
	})
	if !isFound {
		added := object{field: value}
		if children != "" {
			added[children] = []any{}
		}
		elements = slices.Insert(elements, index, any(added))
		parent[list] = elements
	}
	return elements[index].(object)
}

func applyStreamOperation(stream object, name any, operation object) {
	groupName, consumerName := operation["group"], operation["consumer"]
	delete(operation, "group")
	delete(operation, "consumer")
	findGroup := func() object { return findElement(stream, "groups", "name", groupName, "consumers") }
	findConsumer := func() object { return findElement(findGroup(), "consumers", "name", consumerName, "pending") }
	switch name {
	case "set_header":
		maps.Copy(stream, operation)
	case "add_entry":
		stream["entries"] = append(stream["entries"].([]any), operation)
	case "delete_entry":
		removeElement(stream, "entries", "id", operation["id"])
	case "remove_range":
		stream["entries"] = removeRange(stream["entries"].([]any), operation)
	case "put_group":
		maps.Copy(findGroup(), operation)
	case "remove_group":
		removeElement(stream, "groups", "name", groupName)
	case "put_consumer":
		maps.Copy(findConsumer(), operation)
	case "remove_consumer":
		removeElement(findGroup(), "consumers", "name", consumerName)
	case "put_pending", "remove_pending":
		for _, consumer := range findGroup()["consumers"].([]any) {
			removeElement(consumer.(object), "pending", "id", operation["id"])
		}
		if name == "put_pending" {
			maps.Copy(findElement(findConsumer(), "pending", "id", operation["id"], ""), operation)
		}
	}
}
