#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "io/uring_loop.h"

namespace walbd {

// A new directory under `parent`, removed with its content on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = testing::TempDir());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string GetPath(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// Returns `size` pseudo-random bytes that depend on `seed`.
Buffer MakePattern(size_t size, uint64_t seed);
std::vector<uint8_t> CopyToVector(const Buffer& buffer);

class LoopFixture : public testing::Test {
 protected:
  // Runs the loop until `predicate` holds. Returns false after 60 s.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& predicate);
  void RunFor(Duration duration) { loop_->RunTask(Sleep(*loop_, duration)); }
  // Listens on the first free test port of `host`, and stores the address in `address`.
  std::unique_ptr<Listener> ListenOnFreePort(
      const std::string& host, std::string& address,
      const std::function<void(std::unique_ptr<Stream>)>& on_accept);

  std::unique_ptr<UringLoop> loop_ = UringLoop::Create().value();
  TemporaryDirectory directory_;
};

}  // namespace walbd
