#include "gateway/export_table.h"

#include <utility>

namespace walbd {

ExportTable::ExportTable(EventLoop& loop, MemoryBudget& memory_budget, WriterFactory create_writer)
    : loop_(loop), memory_budget_(memory_budget), create_writer_(std::move(create_writer)) {}

Export& ExportTable::Open(OpenRequest request) {
  const SessionKey key{request.layout.volume_id, request.clients};
  Entry& entry = entries_[key];
  entry.on_removed = std::move(request.on_removed);
  entry.on_layout_refresh_needed = std::move(request.on_layout_refresh_needed);
  if (entry.volume_export) {
    entry.volume_export->UpdateLayout(request.layout);
  } else {
    Export::Callbacks callbacks{
        .on_finished = [this, key] { RemoveExport(key); },
        .on_layout_refresh_needed = [this, key] { entries_.at(key).on_layout_refresh_needed(); },
        .find_layout = std::move(request.find_layout)};
    entry.volume_export = std::make_unique<Export>(
        loop_, create_writer_, memory_budget_, std::move(request.rate_limits),
        std::move(request.layout), key.clients, std::move(callbacks));
  }
  if (request.guest) entry.volume_export->SetGuestRecord(std::move(request.guest));
  return *entry.volume_export;
}

Export* ExportTable::FindExport(const SessionKey& key) {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? entry->second.volume_export.get() : nullptr;
}

void ExportTable::CloseConnections() {
  for (const auto& [key, entry] : entries_) entry.volume_export->CloseConnections();
}

void ExportTable::SaveConnections(const std::function<void(SavedConnection)>& on_saved) {
  for (const auto& [key, entry] : entries_) entry.volume_export->SaveConnections(on_saved);
}

std::vector<ExportSample> ExportTable::SampleExports() const {
  std::vector<ExportSample> samples;
  samples.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) samples.push_back(entry.volume_export->GetSample());
  return samples;
}

void ExportTable::RemoveExport(const SessionKey& key) {
  Entry entry = std::move(entries_.extract(key).mapped());
  ended_totals_ += entry.volume_export->GetSample().totals;
  entry.volume_export.reset();
  entry.on_removed();
}

}  // namespace walbd
