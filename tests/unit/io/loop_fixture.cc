#include "tests/unit/io/loop_fixture.h"

#include <algorithm>
#include <cstdlib>
#include <random>

namespace walbd {

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent) {
  std::string name = parent / "walbd-io-test-XXXXXX";
  WALBD_CHECK(::mkdtemp(name.data()) != nullptr);
  path_ = name;
}

Buffer MakePattern(size_t size, uint64_t seed) {
  Buffer buffer = Buffer::Allocate(size);
  std::minstd_rand random(seed + 1);
  std::ranges::generate(buffer.span(), [&] { return random() >> 8; });
  return buffer;
}

std::vector<uint8_t> CopyToVector(const Buffer& buffer) {
  return {buffer.span().begin(), buffer.span().end()};
}

bool LoopFixture::RunUntil(const std::function<bool()>& predicate) {
  const TimePoint deadline = loop_->GetTime() + 60s;
  while (!predicate()) {
    if (loop_->GetTime() > deadline) return false;
    RunFor(100us);
  }
  return true;
}

std::unique_ptr<Listener> LoopFixture::ListenOnFreePort(
    const std::string& host, std::string& address,
    const std::function<void(std::unique_ptr<Stream>)>& on_accept) {
  constexpr int kFirstPort = 21000;
  constexpr int kPortCount = 1000;
  // Tests that run in parallel start at different ports, so a released port stays free.
  for (int attempt = 0; attempt < kPortCount; ++attempt) {
    address = fmt::format("{}:{}", host, kFirstPort + (::getpid() * 7L + attempt) % kPortCount);
    if (auto listener = loop_->Listen(address, on_accept)) return std::move(*listener);
  }
  AbortOnFailedCheck("a test port is free");
}

}  // namespace walbd
