#include <algorithm>
#include <cmath>

#include "cli/text_table.h"
#include "cli/top/frame.h"
#include "config/size.h"

namespace walbd::top {
namespace {

constexpr double kTailQuantile = 0.99;

uint64_t GetRate(uint64_t count, Duration duration) {
  const std::chrono::duration<double> seconds = std::max<Duration>(duration, 1ms);
  return std::llround(static_cast<double>(count) / seconds.count());
}

std::string FormatByteRate(uint64_t byte_count, Duration duration) {
  return FormatSize(GetRate(byte_count, duration));
}

void AppendLatency(const DurationHistogram& latency, TableRow& row) {
  const bool is_empty = latency.GetCount() == 0;
  row.push_back(is_empty ? "-" : FormatDuration(latency.GetMean()));
  row.push_back(is_empty ? "-" : FormatDuration(latency.EstimateQuantile(kTailQuantile)));
}

std::string FormatTotals(const Frame& frame) {
  size_t up_count = 0;
  uint64_t append_rate = 0;
  uint64_t flush_rate = 0;
  uint64_t read_rate = 0;
  for (const StoreRow& store : frame.stores) {
    if (!store.interval) continue;
    const auto& [duration, change] = *store.interval;
    ++up_count;
    append_rate += GetRate(change.statistics.appended_blocks * kBlockSize, duration);
    flush_rate += GetRate(change.statistics.flushed_bytes, duration);
    read_rate += GetRate(change.client_reads.byte_count, duration);
  }
  return fmt::format("{} of {} stores answer: {}/s appended, {}/s flushed, {}/s read\n", up_count,
                     frame.stores.size(), FormatSize(append_rate), FormatSize(flush_rate),
                     FormatSize(read_rate));
}

TableRow FormatVolume(const ActiveVolume& volume) {
  const VolumeActivity& activity = volume.activity;
  const Duration duration(activity.interval_ns);
  TableRow row = {volume.name, volume.owner_name};
  for (const RequestTotals* totals : {&activity.writes, &activity.reads}) {
    row.push_back(std::to_string(GetRate(totals->latency.GetCount(), duration)));
    row.push_back(FormatByteRate(totals->byte_count, duration));
    AppendLatency(totals->latency, row);
  }
  row.push_back(std::to_string(activity.outstanding_count));
  row.push_back(std::to_string(activity.lag_entry_count));
  return row;
}

TableRow FormatStore(const StoreRow& store) {
  if (!store.interval) return {store.node_name, store.address, "no data"};
  const auto& [duration, change] = *store.interval;
  const StoreStatistics& statistics = change.statistics;
  TableRow row = {
      store.node_name,
      store.address,
      FormatPercentage(change.thread_busy_ns, duration.count()),
      FormatPercentage(statistics.journal_unflushed_bytes, statistics.journal_size_bytes),
      FormatPercentage(statistics.journal_retained_bytes, statistics.journal_size_bytes),
      FormatPercentage(statistics.throttle_delay_ns, duration.count()),
      FormatByteRate(statistics.flushed_bytes, duration),
      FormatByteRate(statistics.appended_blocks * kBlockSize, duration)};
  AppendLatency(change.journal_write_latency, row);
  row.push_back(FormatByteRate(change.client_reads.byte_count, duration));
  AppendLatency(change.client_reads.latency, row);
  return row;
}

Json ToJson(const RequestTotals& totals, Duration duration) {
  const DurationHistogram& latency = totals.latency;
  return {{"requests_per_second", GetRate(latency.GetCount(), duration)},
          {"bytes_per_second", GetRate(totals.byte_count, duration)},
          {"mean_latency_ns", latency.GetMean().count()},
          {"p99_latency_ns", latency.EstimateQuantile(kTailQuantile).count()}};
}

Json ToJson(const StoreInterval& interval) {
  const auto& [duration, change] = interval;
  const StoreStatistics& statistics = change.statistics;
  const auto get_fraction = [&](uint64_t time_ns) {
    return std::chrono::duration<double>(Duration(time_ns)) / interval.duration;
  };
  const RequestTotals appends{statistics.appended_blocks * kBlockSize,
                              change.journal_write_latency};
  return {{"busy_fraction", get_fraction(change.thread_busy_ns)},
          {"throttled_fraction", get_fraction(statistics.throttle_delay_ns)},
          {"journal_size_bytes", statistics.journal_size_bytes},
          {"journal_unflushed_bytes", statistics.journal_unflushed_bytes},
          {"journal_retained_bytes", statistics.journal_retained_bytes},
          {"flushed_bytes_per_second", GetRate(statistics.flushed_bytes, duration)},
          {"journal_writes", ToJson(appends, duration)},
          {"reads", ToJson(change.client_reads, duration)}};
}

}  // namespace

std::string FormatFrame(const Frame& frame, size_t max_row_count) {
  constexpr size_t kNameColumnCount = 2;
  std::vector<TableRow> volumes = {{"VOLUME", "GATEWAY", "WRITES/S", "WRITTEN/S", "MEAN", "P99",
                                    "READS/S", "READ/S", "MEAN", "P99", "QUEUE", "LAG"}};
  for (size_t index = 0; index < std::min(max_row_count, frame.volumes.size()); ++index) {
    volumes.push_back(FormatVolume(frame.volumes[index]));
  }
  std::vector<TableRow> stores = {{"NODE", "STORE", "BUSY", "JOURNAL", "RETAINED", "THROTTLED",
                                   "FLUSHED/S", "APPENDED/S", "MEAN", "P99", "READ/S", "MEAN",
                                   "P99"}};
  for (size_t index = 0; index < std::min(max_row_count, frame.stores.size()); ++index) {
    stores.push_back(FormatStore(frame.stores[index]));
  }
  return fmt::format(
      "{}{}\n{}\n{}", FormatTotals(frame), frame.first_error,
      frame.volumes.empty() ? "No volume has requests.\n" : FormatTable(volumes, kNameColumnCount),
      FormatTable(stores, kNameColumnCount));
}

Json ToJson(const Frame& frame) {
  Json json = {
      {"first_error", frame.first_error}, {"volumes", Json::array()}, {"stores", Json::array()}};
  for (const ActiveVolume& volume : frame.volumes) {
    const VolumeActivity& activity = volume.activity;
    json["volumes"].push_back({{"name", volume.name},
                               {"owner", volume.owner_name},
                               {"writes", ToJson(activity.writes, Duration(activity.interval_ns))},
                               {"reads", ToJson(activity.reads, Duration(activity.interval_ns))},
                               {"outstanding_count", activity.outstanding_count},
                               {"lag_entry_count", activity.lag_entry_count}});
  }
  for (const StoreRow& store : frame.stores) {
    json["stores"].push_back({{"node", store.node_name},
                              {"address", store.address},
                              {"activity", store.interval ? ToJson(*store.interval) : Json()}});
  }
  return json;
}

}  // namespace walbd::top
