#include "tests/cluster/history/checker.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <limits>
#include <span>

#include "absl/container/flat_hash_map.h"

namespace walbd::history {
namespace {

constexpr int64_t kMinTime = std::numeric_limits<int64_t>::min();
constexpr int64_t kMaxTime = std::numeric_limits<int64_t>::max();

// The content of a new volume.
constexpr Event kInitialWrite{
    .start_ns = kMinTime, .end_ns = kMinTime, .operation = Operation::kWrite};

struct Write {
  const Event* event = nullptr;
  // It had taken effect by this time: its acknowledgement or the end of a read that returned it.
  int64_t effective_ns = kMaxTime;
  // It was the value of the sector under test at this time or later: its own start or the start of
  // a read that returned it.
  int64_t last_current_ns = kMinTime;

  bool IsAcknowledged() const { return event->outcome == Outcome::kAcknowledged; }
};

struct Read {
  const Event* event = nullptr;
  Write* source = nullptr;  // Null for zeros, which do not identify their write.
};

// The extreme members of a set of writes that have all taken effect.
struct EffectiveWrites {
  void Add(const Write& write) {
    if (write.event->start_ns >= last_started->event->start_ns) last_started = &write;
    if (write.last_current_ns >= last_current[0]->last_current_ns) {
      last_current = {&write, last_current[0]};
    } else if (write.last_current_ns >= last_current[1]->last_current_ns) {
      last_current[1] = &write;
    }
  }

  const Write* last_started;
  std::array<const Write*, 2> last_current;  // Two, because a read's own source is excluded.
};

class BlockChecker {
 public:
  BlockChecker(std::span<const Event> events, Report& report) : report_(report) {
    writes_.push_back({.event = &kInitialWrite, .effective_ns = kMinTime});
    for (const Event& event : events) {
      if (event.outcome == Outcome::kFailed) AddViolation(ViolationKind::kErrorReply, event);
      if (event.operation != Operation::kWrite) continue;
      Write& write = writes_.emplace_back(&event);
      if (write.IsAcknowledged()) write.effective_ns = event.end_ns;
    }
    std::ranges::sort(writes_, {}, [](const Write& write) { return write.event->start_ns; });
    FindReadSources(events);
    for (const Event& event : events) {
      boundaries_.set(event.first_sector).set(event.first_sector + event.sector_count);
    }
  }

  void Check() {
    for (auto first = reads_.begin(); first != reads_.end();) {
      const auto last = std::find_if(first, reads_.end(), [&](const Read& read) {
        return read.event->start_ns != first->event->start_ns ||
               read.event->end_ns != first->event->end_ns;
      });
      if (last - first > 1) CheckAtomicity({first, last});
      first = last;
    }
    std::ranges::sort(reads_, {}, [](const Read& read) { return read.event->start_ns; });
    // The sectors between two boundaries have identical histories.
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      if (boundaries_[sector]) CheckSector(sector);
    }
  }

 private:
  void FindReadSources(std::span<const Event> events) {
    absl::flat_hash_map<uint64_t, Write*> write_by_value;
    for (Write& write : writes_) write_by_value[write.event->value] = &write;
    for (const Event& event : events) {
      if (event.operation != Operation::kRead || event.outcome != Outcome::kAcknowledged) continue;
      Write* source = nullptr;
      if (event.value != kZeroValue) {
        source = write_by_value[event.value];
        if (source == nullptr || source->event->start_ns > event.end_ns ||
            !source->event->Covers(event.first_sector) ||
            !source->event->Covers(event.first_sector + event.sector_count - 1)) {
          AddViolation(ViolationKind::kUnwrittenData, event);
          continue;
        }
        source->effective_ns = std::min(source->effective_ns, event.end_ns);
      }
      reads_.push_back({&event, source});
    }
  }

  // `parts` are the events of one read. If write A is visible in one part and covers another part,
  // the write that is visible there came after A. That order must be possible.
  void CheckAtomicity(std::span<const Read> parts) {
    for (const Read& earlier : parts) {
      for (const Read& later : parts) {
        if (earlier.source == nullptr || earlier.source == later.source) continue;
        if (!Overlaps(*earlier.source->event, *later.event)) continue;
        const bool is_possible =
            later.source == nullptr
                ? HasZeroWriteBetween(earlier, later)
                : !Overlaps(*later.source->event, *earlier.event) &&
                      later.source->effective_ns >= earlier.source->event->start_ns;
        if (!is_possible) {
          AddViolation(ViolationKind::kTornBlock, *later.event, earlier.event);
          return;
        }
      }
    }
  }

  // Whether a write of zeros can have replaced part of `earlier.source` and produced `zeros`.
  bool HasZeroWriteBetween(const Read& earlier, const Read& zeros) {
    if (zero_writes_.empty()) {
      for (const Write& write : writes_) {
        if (write.event->value == kZeroValue) zero_writes_.push_back(write.event);
      }
    }
    return std::ranges::any_of(zero_writes_, [&](const Event* write) {
      return write->end_ns >= earlier.source->event->start_ns &&
             write->start_ns <= zeros.event->end_ns && Overlaps(*write, *zeros.event) &&
             !Overlaps(*write, *earlier.event);
    });
  }

  void CheckSector(size_t sector) {
    std::vector<const Write*> by_effective_time;
    zero_prefixes_.clear();
    for (Write& write : writes_) {
      if (!write.event->Covers(sector)) continue;
      write.last_current_ns = write.event->start_ns;
      by_effective_time.push_back(&write);
      if (write.event->value == kZeroValue) AppendZeroPrefix(write);
    }
    std::ranges::sort(by_effective_time, {}, &Write::effective_ns);
    for (const Read& read : reads_) {
      if (read.source == nullptr || !read.event->Covers(sector)) continue;
      read.source->last_current_ns = std::max(read.source->last_current_ns, read.event->start_ns);
    }

    const Write* initial = &writes_.front();
    EffectiveWrites effective{initial, {initial, initial}};
    auto next = by_effective_time.begin();
    for (const Read& read : reads_) {
      if (!read.event->Covers(sector)) continue;
      for (; next != by_effective_time.end() && (*next)->effective_ns < read.event->start_ns;
           ++next) {
        effective.Add(**next);
      }
      CheckRead(read, effective);
    }
  }

  // Every write in `effective` took effect before `read`, so the source of `read` must follow each
  // of them and each read that returned one of them.
  void CheckRead(const Read& read, const EffectiveWrites& effective) {
    const Write* last_started = effective.last_started;
    const Write* last_current = effective.last_current[effective.last_current[0] == read.source];
    bool follows_writes = false;
    bool follows_reads = false;
    if (read.source != nullptr) {
      follows_writes = read.source->event->end_ns >= last_started->event->start_ns;
      follows_reads = read.source->effective_ns >= last_current->last_current_ns;
    } else {
      const ZeroPrefix& zeros = *std::prev(
          std::ranges::upper_bound(zero_prefixes_, read.event->end_ns, {}, &ZeroPrefix::start_ns));
      const int64_t start_ns = last_started->event->start_ns;
      follows_writes = std::max(zeros.acknowledged_ns, zeros.abandoned_ns) >= start_ns;
      follows_reads = zeros.acknowledged_ns >= last_current->last_current_ns ||
                      (zeros.abandoned_ns >= start_ns && zeros.abandoned_ns != kMinTime);
    }
    if (!follows_writes) {
      const bool is_stale =
          last_started->IsAcknowledged() && last_started->event->end_ns < read.event->start_ns;
      AddViolation(is_stale ? ViolationKind::kStaleRead : ViolationKind::kRevertedRead, *read.event,
                   last_started->event);
    } else if (!follows_reads) {
      AddViolation(ViolationKind::kRevertedRead, *read.event, last_current->event);
    }
  }

  void AppendZeroPrefix(const Write& write) {
    ZeroPrefix prefix = zero_prefixes_.empty() ? ZeroPrefix{} : zero_prefixes_.back();
    prefix.start_ns = write.event->start_ns;
    int64_t& latest_ns = write.IsAcknowledged() ? prefix.acknowledged_ns : prefix.abandoned_ns;
    latest_ns = std::max(latest_ns, write.event->end_ns);
    zero_prefixes_.push_back(prefix);
  }

  static bool Overlaps(const Event& left, const Event& right) {
    return left.Covers(right.first_sector) || right.Covers(left.first_sector);
  }

  void AddViolation(ViolationKind kind, const Event& event, const Event* conflict = nullptr) {
    if (++report_.violation_count > kMaxReportedViolations) return;
    std::string description = DescribeEvent(event);
    if (conflict != nullptr) description += " conflicts with the " + DescribeEvent(*conflict);
    report_.violations.push_back({kind, std::move(description)});
  }

  // The latest end times among the writes of zeros that started by `start_ns`.
  struct ZeroPrefix {
    int64_t start_ns = kMinTime;
    int64_t acknowledged_ns = kMinTime;
    int64_t abandoned_ns = kMinTime;
  };

  Report& report_;
  std::vector<Write> writes_;  // By start time.
  std::vector<Read> reads_;
  std::vector<const Event*> zero_writes_;
  std::vector<ZeroPrefix> zero_prefixes_;  // Of the sector under test.
  std::bitset<kSectorsPerBlock + 1> boundaries_;
};

}  // namespace

std::string_view GetViolationName(ViolationKind kind) {
  constexpr std::string_view kNames[] = {"P1/P2 stale read", "P2 unwritten data", "P2 torn block",
                                         "P3 reverted read", "P5 error reply"};
  return kNames[static_cast<size_t>(kind)];
}

Report CheckHistory(std::vector<Event> events) {
  Report report;
  for (const Event& event : events) {
    if (event.outcome == Outcome::kAcknowledged) {
      ++(event.operation == Operation::kRead ? report.read_event_count : report.write_event_count);
    } else if (event.operation == Operation::kWrite) {
      ++report.abandoned_write_event_count;
    }
    report.longest_request_ns = std::max(report.longest_request_ns, event.end_ns - event.start_ns);
  }
  std::ranges::stable_sort(events, {}, &Event::block);
  for (auto first = events.begin(); first != events.end();) {
    const auto last =
        std::ranges::upper_bound(first, events.end(), first->block, {}, &Event::block);
    BlockChecker({first, last}, report).Check();
    first = last;
  }
  return report;
}

}  // namespace walbd::history
