#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "gateway/export.h"

namespace walbd {

struct SessionKey {
  uint64_t volume_id = 0;
  SessionClients clients;

  auto operator<=>(const SessionKey&) const = default;
};

// The exports of one thread. An export removes itself when its session ends.
class ExportTable {
 public:
  // The callbacks must not call the table or its exports.
  struct OpenRequest {
    VolumeLayout layout;
    SessionClients clients;
    std::shared_ptr<RateLimitCache> rate_limits;  // Not null.
    std::shared_ptr<GuestRecord> guest;           // Of a VM. Null keeps the earlier one.
    LayoutLookup find_layout;
    // These two replace the callbacks of earlier requests for the same export.
    Callback<> on_removed;
    std::move_only_function<void()> on_layout_refresh_needed;
  };

  // `memory_budget` outlives the table.
  ExportTable(EventLoop& loop, MemoryBudget& memory_budget, WriterFactory create_writer);

  // Returns the export, which is created if there is none.
  Export& Open(OpenRequest request);
  // Returns null if there is no such export.
  Export* FindExport(const SessionKey& key);
  void CloseConnections();
  // See Export::SaveConnections.
  void SaveConnections(const std::function<void(SavedConnection)>& on_saved);

  std::vector<ExportSample> SampleExports() const;
  // The requests of the sessions that have ended.
  const ClientTotals& GetEndedTotals() const { return ended_totals_; }

 private:
  struct Entry {
    std::unique_ptr<Export> volume_export;
    Callback<> on_removed;
    std::move_only_function<void()> on_layout_refresh_needed;
  };

  void RemoveExport(const SessionKey& key);

  EventLoop& loop_;
  MemoryBudget& memory_budget_;
  WriterFactory create_writer_;
  absl::btree_map<SessionKey, Entry> entries_;
  ClientTotals ended_totals_;
};

}  // namespace walbd
