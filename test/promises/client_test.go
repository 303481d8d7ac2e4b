package promises

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"time"
)

// replyTimeout exceeds the longest pause of a node.
const replyTimeout = 90 * time.Second

// recorder collects the history of all clients.
type recorder struct {
	start      time.Time
	mutex      sync.Mutex
	history    history
	batchCount int
}

func (r *recorder) getTime() time.Duration { return time.Since(r.start) }

func (r *recorder) addBatch(batch []*operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batchCount++
	for index, o := range batch {
		o.batch, o.batchIndex = r.batchCount, index
	}
	r.history.operations = append(r.history.operations, batch...)
}

// client is one RESP2 connection. It never resends a request.
type client struct {
	recorder   *recorder
	node       int
	address    string
	connection net.Conn
	reader     *bufio.Reader
	connected  time.Duration
}

func (c *client) closeConnection() {
	if c.connection != nil {
		_ = c.connection.Close()
		c.connection = nil
	}
}

// sendBatch pipelines and records batch, and reports whether every operation succeeded.
// If the node refuses the connection, nothing is sent or recorded.
func (c *client) sendBatch(batch ...*operation) bool {
	if c.connection == nil {
		c.connected = c.recorder.getTime()
		connection, err := net.DialTimeout("tcp", c.address, time.Second)
		if err != nil {
			return false
		}
		c.connection, c.reader = connection, bufio.NewReader(connection)
	}
	var request []byte
	for _, o := range batch {
		for _, command := range o.commands {
			request = fmt.Appendf(request, "*%d\r\n", len(command))
			for _, argument := range command {
				request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
			}
		}
	}
	sent := c.recorder.getTime()
	err := c.connection.SetDeadline(time.Now().Add(replyTimeout))
	if err == nil {
		_, err = c.connection.Write(request)
	}
	isSuccess := true
	for _, o := range batch {
		for range o.commands {
			if err == nil {
				o.reply, err = readReply(c.reader)
			}
		}
		o.node, o.connected, o.sent, o.received, o.connectionError = c.node, c.connected, sent, c.recorder.getTime(), err
		isSuccess = isSuccess && o.isSuccess()
	}
	if err != nil {
		c.closeConnection()
	}
	c.recorder.addBatch(batch)
	return isSuccess
}

func readReply(reader *bufio.Reader) (any, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := line[1 : len(line)-2]
	switch line[0] {
	case '+':
		return text, nil
	case '-':
		return errorReply(text), nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil:
		return nil, err
	case line[0] == ':':
		return number, nil
	case number < 0:
		return nil, nil
	case line[0] == '$':
		content := make([]byte, number+2)
		_, err := io.ReadFull(reader, content)
		return string(content[:number]), err
	}
	elements := make([]any, number)
	for index := range elements {
		if elements[index], err = readReply(reader); err != nil {
			return nil, err
		}
	}
	return elements, nil
}
