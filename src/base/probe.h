#pragma once

// An experiment's switches and histograms, in the file $WALBD_PROBE. bench/device-probe uses them.

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/units.h"

namespace walbd::probe {

enum Switch {
  kSlots, kMode, kWindow, kPause, kSpin, kGatewaySpin, kThreads, kThird, kNoYield, kA, kB, kC, kD, kE, kF, kG
};
enum Histogram { kEntry, kRead, kBlockWrite, kIteration, kJournalWrite, kHistogramCount = 8 };
struct Bucket {
  std::atomic<uint64_t> count, first, second, third;
};
struct File {
  std::atomic<int64_t> switches[64];
  Bucket buckets[64][kHistogramCount][128];
};
inline File& GetFile() {
  static File* file = [] {
    const char* path = std::getenv("WALBD_PROBE");
    const int descriptor = path != nullptr ? ::open(path, O_RDWR) : -1;
    return static_cast<File*>(::mmap(nullptr, sizeof(File), PROT_READ | PROT_WRITE,
                                     MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, 0));
  }();
  return *file;
}
inline int64_t Get(Switch name) { return GetFile().switches[name].load(std::memory_order_relaxed); }
inline const std::string& GetRole() {
  static const std::string role = [] {
    std::ifstream stream("/proc/self/cmdline");
    std::string word;
    std::getline(stream, word, '\0');
    std::getline(stream, word, '\0');
    return word;
  }();
  return role;
}
inline bool IsNode() { static const bool value = GetRole() == "node"; return value; }
inline bool IsGateway() { static const bool value = GetRole() == "gateway"; return value; }
inline void Record(Histogram name, Duration total, Duration first = {}, Duration second = {},
                   Duration third = {}) {
  if (!IsNode()) return;
  thread_local const int64_t slot = GetFile().switches[63]++ % 64;
  const int index = std::min(127, static_cast<int>(8 * std::log2(1 + total.count() / 1000.0)));
  Bucket& bucket = GetFile().buckets[slot][name][index];
  bucket.count += 1;
  bucket.first += first.count();
  bucket.second += second.count();
  bucket.third += third.count();
}
inline thread_local int durable_write_count = 0;

}  // namespace walbd::probe
