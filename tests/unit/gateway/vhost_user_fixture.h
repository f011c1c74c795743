#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/memory_budget.h"
#include "gateway/vhost_user/client/front_end.h"
#include "io/uring_loop.h"
#include "metadata/catalog.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/unit/gateway/memory_writer.h"

namespace walbd::vhost_user {

// A request that a TestGuest has built. The caller may change its descriptors before Submit.
struct TestRequest {
  uint16_t queue_index = 0;
  uint16_t head = 0;
  std::span<vring_desc> descriptors;  // Of the header, the data if there is any, and the status.
  std::span<uint8_t> data;
  uint8_t* status = nullptr;
};

// Builds requests in a front end's memory. It reuses memory and descriptors in turn.
class TestGuest {
 public:
  static constexpr uint8_t kStatusUnset = 0xff;
  static constexpr uint64_t kBufferBytes = 4 * kMiB;

  explicit TestGuest(FrontEnd::Options options);

  FrontEnd& GetFrontEnd() { return *front_end_; }
  std::span<uint8_t> Allocate(size_t size);
  uint64_t GetAddress(const void* pointer) const;

  // The data is writable for a read and for VIRTIO_BLK_T_GET_ID.
  TestRequest Build(uint32_t type, uint64_t sector, const std::string& data,
                    uint16_t queue_index = 0);
  // Moves the request's descriptors to an indirect table, and returns the one that refers to it.
  vring_desc& MakeIndirect(TestRequest& request);
  TestRequest Submit(const TestRequest& request);
  // Returns all completions of the queue so far.
  const std::vector<vring_used_elem>& GetCompletions(uint16_t queue_index = 0);

 private:
  std::unique_ptr<FrontEnd> front_end_;
  uint64_t allocated_bytes_ = 0;
  uint16_t next_head_ = 0;
  std::vector<std::vector<vring_used_elem>> completions_;
};

// The production vhost-user server and export layer on one real loop, with an in-memory catalog and
// one in-memory volume, "disk".
class VhostUserFixture : public testing::Test {
 public:
  ~VhostUserFixture() override;

 protected:
  static constexpr uint64_t kVolumeSize = 1 * kMiB;
  // Enough for any exchange between the router, the worker and the in-memory volume.
  static constexpr int kSettleIterationCount = 20;

  VhostUserFixture();

  // Drops the requests that have not taken effect, like a crash.
  void RestartGateway();
  void ResizeVolume(uint64_t size_bytes);

  FileDescriptor OpenSocket(const std::string& export_name = "disk");
  // Returns a guest that has no connection.
  std::unique_ptr<TestGuest> CreateGuest(FrontEnd::Options options = {});
  // Connects the guest and starts its queues.
  void Attach(TestGuest& guest, const std::string& export_name = "disk");
  std::unique_ptr<TestGuest> StartGuest(FrontEnd::Options options = {});

  void RunIterations(int count = kSettleIterationCount);
  // Fails the test after 60 s.
  void RunUntil(const std::function<bool()>& predicate);
  // Submits the request and returns its status.
  uint8_t Execute(TestGuest& guest, const TestRequest& request);
  // Checks that the guest can write and read.
  void ExpectWorkingDisk(TestGuest& guest, uint16_t queue_index = 0);
  std::string ReadVolume(uint64_t offset, size_t size) const;

  std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  MemoryKeyValueServer key_value_server{*loop};
  MemoryKeyValueStore key_value_store{*loop, key_value_server};
  Catalog catalog{key_value_store};
  MemoryVolume disk;
  MemoryBudget memory_budget;

 private:
  class Gateway;

  std::unique_ptr<Gateway> gateway_;
};

}  // namespace walbd::vhost_user
