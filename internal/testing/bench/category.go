package bench

import "github.com/vurelia/onetrip/internal/testing/workload"

// category is a group of operations whose latency is reported. An operation can be in several.
type category uint8

// Each category of refused writes directly follows that of the granted ones.
const (
	categoryColdWrite category = iota
	categoryHotWrite
	categoryGrantedHotWrite
	categoryRefusedHotWrite
	categoryColdRead
	categoryHotRead
	categoryHottestKeyRead
	// Only a booking workload has the remaining categories.
	categorySeatMap
	categoryGrantedHold
	categoryRefusedHold
	categoryGrantedCart
	categoryRefusedCart
	categoryGrantedExtension
	categoryRefusedExtension
	categoryGrantedConfirmation
	categoryRefusedConfirmation
	categoryGrantedRelease
	categoryRefusedRelease
	categoryGrantedStockTake
	categoryRefusedStockTake
	categoryRetry
	categoryRacingUpdate
	categoryMaintenance
	categoryOtherWrite
	categoryWrite
)

var categoryNames = []string{
	"cold_writes", "hot_writes", "granted_hot_writes", "refused_hot_writes", "cold_reads", "hot_reads", "hottest_key_reads",
}

var bookingCategoryNames = []string{
	categoryColdWrite:           "order_writes",
	categoryHotWrite:            "show_writes",
	categoryGrantedHotWrite:     "granted_show_writes",
	categoryRefusedHotWrite:     "refused_show_writes",
	categoryColdRead:            "order_reads",
	categoryHotRead:             "show_reads",
	categoryHottestKeyRead:      "hottest_show_reads",
	categorySeatMap:             "seat_maps",
	categoryGrantedHold:         "granted_holds",
	categoryRefusedHold:         "refused_holds",
	categoryGrantedCart:         "granted_carts",
	categoryRefusedCart:         "refused_carts",
	categoryGrantedExtension:    "granted_extensions",
	categoryRefusedExtension:    "refused_extensions",
	categoryGrantedConfirmation: "granted_confirmations",
	categoryRefusedConfirmation: "refused_confirmations",
	categoryGrantedRelease:      "granted_releases",
	categoryRefusedRelease:      "refused_releases",
	categoryGrantedStockTake:    "granted_stock_takes",
	categoryRefusedStockTake:    "refused_stock_takes",
	categoryRetry:               "retries",
	categoryRacingUpdate:        "racing_updates",
	categoryMaintenance:         "maintenance",
	categoryOtherWrite:          "writes_except_carts",
	categoryWrite:               "all_writes",
}

var classCategories = [workload.ClassCount]category{categoryColdRead, categoryColdWrite, categoryHotRead, categoryHotWrite, categorySeatMap}

var grantedCategories = [...]category{
	workload.KindHold:      categoryGrantedHold,
	workload.KindExtend:    categoryGrantedExtension,
	workload.KindConfirm:   categoryGrantedConfirmation,
	workload.KindRelease:   categoryGrantedRelease,
	workload.KindTakeStock: categoryGrantedStockTake,
}

func (r *run) getCategoryNames() []string {
	if r.booking != nil {
		return bookingCategoryNames
	}
	return categoryNames
}

func (m *measurement) getGrantedCategory() category {
	if m.isCart {
		return categoryGrantedCart
	}
	return grantedCategories[m.kind]
}

// appendCategories appends the categories of an answered operation.
func (m *measurement) appendCategories(categories []category) []category {
	class := m.kind.GetClass()
	categories = append(categories, classCategories[class])
	if m.isOtherWrite {
		categories = append(categories, categoryOtherWrite)
	}
	switch {
	case class == workload.ClassHotWrite && m.isApplied:
		return append(categories, categoryWrite, categoryGrantedHotWrite, m.getGrantedCategory())
	case class == workload.ClassHotWrite:
		return append(categories, categoryWrite, categoryRefusedHotWrite, m.getGrantedCategory()+1)
	case class == workload.ClassColdWrite:
		return append(categories, categoryWrite)
	case class == workload.ClassHotRead && m.isHottestKey:
		return append(categories, categoryHottestKeyRead)
	}
	return categories
}
