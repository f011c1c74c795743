#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace walbd {

// Counts the repairs, or the moves, that involve each node.
class RepairSlots {
 public:
  // The nodes of one repair. It holds their slots until it is destroyed.
  class Claim {
   public:
    explicit Claim(RepairSlots& slots) : slots_(slots) {}
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() {
      for (const std::string& node_name : node_names_) --slots_.repair_counts_[node_name];
    }

    bool CanAddNode(const std::string& node_name) const {
      return node_names_.contains(node_name) || slots_.HasFreeSlot(node_name);
    }
    void AddNode(const std::string& node_name) {
      if (node_names_.insert(node_name).second) ++slots_.repair_counts_[node_name];
    }

   private:
    RepairSlots& slots_;
    std::set<std::string> node_names_;
  };

  explicit RepairSlots(uint32_t slots_per_node) : slots_per_node_(slots_per_node) {}

  uint32_t GetUsedCount(const std::string& node_name) const {
    const auto count = repair_counts_.find(node_name);
    return count == repair_counts_.end() ? 0 : count->second;
  }
  bool HasFreeSlot(const std::string& node_name) const {
    return GetUsedCount(node_name) < slots_per_node_;
  }

 private:
  const uint32_t slots_per_node_;
  std::map<std::string, uint32_t> repair_counts_;
};

}  // namespace walbd
