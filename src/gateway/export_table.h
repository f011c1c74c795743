#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "gateway/export.h"

namespace walbd {

// The exports of one thread, by volume id. An export removes itself when its session ends.
class ExportTable {
 public:
  struct OpenRequest {
    VolumeLayout layout;
    uint64_t handle_id = 0;  // Higher than that of every earlier request.
    bool is_read_only = false;
    Callback<Result<ExportInfo>> on_attached;
    // These two replace the callbacks of earlier requests for the same export.
    Callback<> on_removed;
    std::move_only_function<void()> on_layout_doubtful;
  };

  ExportTable(EventLoop& loop, WriterFactory create_writer);

  // Adds a handle to the volume's export, which is created if there is none. The callbacks must not
  // call the table or its exports.
  void Open(OpenRequest request);
  // Returns null if the volume has no export.
  Export* FindExport(uint64_t volume_id);
  void CloseConnections();

  std::vector<ExportSample> SampleExports() const;
  // The requests of the sessions that have ended.
  const ClientTotals& GetEndedTotals() const { return ended_totals_; }

 private:
  struct Entry {
    std::unique_ptr<Export> volume_export;
    Callback<> on_removed;
    std::move_only_function<void()> on_layout_doubtful;
  };

  void RemoveExport(uint64_t volume_id);

  EventLoop& loop_;
  WriterFactory create_writer_;
  absl::btree_map<uint64_t, Entry> entries_;
  ClientTotals ended_totals_;
};

}  // namespace walbd
