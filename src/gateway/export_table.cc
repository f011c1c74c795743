#include "gateway/export_table.h"

#include <utility>

namespace walbd {

ExportTable::ExportTable(EventLoop& loop, WriterFactory create_writer)
    : loop_(loop), create_writer_(std::move(create_writer)) {}

void ExportTable::Open(OpenRequest request) {
  const uint64_t volume_id = request.layout.volume_id;
  Entry& entry = entries_[volume_id];
  entry.on_removed = std::move(request.on_removed);
  entry.on_layout_doubtful = std::move(request.on_layout_doubtful);
  if (entry.volume_export) {
    entry.volume_export->UpdateLayout(request.layout);
  } else {
    Export::Callbacks callbacks{
        .on_finished = [this, volume_id] { RemoveExport(volume_id); },
        .on_layout_doubtful = [this, volume_id] { entries_.at(volume_id).on_layout_doubtful(); }};
    entry.volume_export = std::make_unique<Export>(loop_, create_writer_, std::move(request.layout),
                                                   std::move(callbacks));
  }
  entry.volume_export->AddHandle(request.handle_id, request.is_read_only,
                                 std::move(request.on_attached));
}

Export* ExportTable::FindExport(uint64_t volume_id) {
  const auto entry = entries_.find(volume_id);
  return entry != entries_.end() ? entry->second.volume_export.get() : nullptr;
}

void ExportTable::CloseConnections() {
  for (const auto& [volume_id, entry] : entries_) entry.volume_export->CloseConnections();
}

std::vector<ExportSample> ExportTable::SampleExports() const {
  std::vector<ExportSample> samples;
  samples.reserve(entries_.size());
  for (const auto& [volume_id, entry] : entries_)
    samples.push_back(entry.volume_export->GetSample());
  return samples;
}

void ExportTable::RemoveExport(uint64_t volume_id) {
  Entry entry = std::move(entries_.extract(volume_id).mapped());
  ended_totals_ += entry.volume_export->GetSample().totals;
  entry.volume_export.reset();
  entry.on_removed();
}

}  // namespace walbd
