#include "tests/unit/gateway/vhost_user_fixture.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "gateway/export_router.h"
#include "gateway/vhost_user/server.h"
#include "io/lifetime.h"

namespace walbd::vhost_user {
namespace {

constexpr uint16_t kDescriptorsPerRequest = 4;

}  // namespace

TestGuest::TestGuest(FrontEnd::Options options) : completions_(options.queue_count) {
  options.buffer_bytes = kBufferBytes;
  front_end_ = FrontEnd::Create(std::move(options)).value();
}

std::span<uint8_t> TestGuest::Allocate(size_t size) {
  if (allocated_bytes_ + size > kBufferBytes) allocated_bytes_ = 0;
  const uint64_t offset = std::exchange(allocated_bytes_, RoundUp(allocated_bytes_ + size, 16));
  return front_end_->GetMemory().subspan(front_end_->GetBufferAddress() + offset, size);
}

uint64_t TestGuest::GetAddress(const void* pointer) const {
  return static_cast<const uint8_t*>(pointer) - front_end_->GetMemory().data();
}

TestRequest TestGuest::Build(uint32_t type, uint64_t sector, const std::string& data,
                             uint16_t queue_index) {
  const std::span<vring_desc> table = front_end_->GetQueue(queue_index).descriptors;
  const uint16_t head =
      std::exchange(next_head_, next_head_ + kDescriptorsPerRequest) % table.size();
  const std::span<uint8_t> header = Allocate(sizeof(virtio_blk_outhdr));
  const TestRequest request{queue_index, head, table.subspan(head, data.empty() ? 2 : 3),
                            Allocate(data.size()), Allocate(1).data()};
  std::ranges::copy(GetBytes(virtio_blk_outhdr{.type = type, .sector = sector}), header.begin());
  std::copy_n(data.data(), data.size(), request.data.data());
  *request.status = kStatusUnset;

  uint16_t index = head;
  const auto append = [&](std::span<uint8_t> bytes, uint16_t flags) {
    vring_desc& descriptor = table[index++];
    descriptor = {GetAddress(bytes.data()), static_cast<uint32_t>(bytes.size()), flags, index};
  };
  const bool is_input = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
  append(header, VRING_DESC_F_NEXT);
  if (!data.empty()) append(request.data, VRING_DESC_F_NEXT | (is_input ? VRING_DESC_F_WRITE : 0));
  append({request.status, 1}, VRING_DESC_F_WRITE);
  return request;
}

vring_desc& TestGuest::MakeIndirect(TestRequest& request) {
  const std::span<uint8_t> bytes = Allocate(request.descriptors.size_bytes());
  const std::span table(reinterpret_cast<vring_desc*>(bytes.data()), request.descriptors.size());
  std::ranges::copy(request.descriptors, table.begin());
  for (vring_desc& descriptor : table) descriptor.next -= request.head;
  return std::exchange(request.descriptors, table).front() = {
             GetAddress(bytes.data()), static_cast<uint32_t>(bytes.size()), VRING_DESC_F_INDIRECT};
}

TestRequest TestGuest::Submit(const TestRequest& request) {
  DriverQueue& queue = front_end_->GetQueue(request.queue_index);
  queue.AddRequest(request.head);
  queue.PublishRequests();
  return request;
}

const std::vector<vring_used_elem>& TestGuest::GetCompletions(uint16_t queue_index) {
  while (const auto element = front_end_->GetQueue(queue_index).TakeCompletion()) {
    completions_[queue_index].push_back(*element);
  }
  return completions_[queue_index];
}

// Its own worker, on the router's loop.
class VhostUserFixture::Gateway final : public ExportWorker {
 public:
  Gateway(UringLoop& loop, KeyValueStore& store, MemoryVolume& disk, MemoryBudget& memory_budget)
      : loop_(loop),
        table_(loop, memory_budget,
               [&loop, &disk](WriterOptions options) {
                 return std::make_unique<MemoryWriter>(loop, disk, std::move(options));
               }),
        router_(loop, store, {this}),
        server_(loop, router_) {}

  Server& GetServer() { return server_; }

  void Post(Callback<ExportTable&> function) override {
    loop_.Post([this, observer = lifetime_.Observe(), function = std::move(function)]() mutable {
      if (!observer.expired()) function(table_);
    });
  }
  void PostWithStream(std::unique_ptr<Stream> /*stream*/,
                      Callback<ExportTable&, std::unique_ptr<Stream>> /*function*/) override {
    ADD_FAILURE() << "vhost-user has no stream";
  }
  void PostToRouter(Callback<> function) override { loop_.Post(std::move(function)); }

 private:
  UringLoop& loop_;
  Lifetime lifetime_;
  ExportTable table_;
  ExportRouter router_;
  Server server_;
};

VhostUserFixture::VhostUserFixture() {
  key_value_store.SetFaults({.max_delay = 1us});
  VolumeLayout layout{.volume_id = 1, .generation = 1, .name = "disk", .size_bytes = kVolumeSize};
  for (uint64_t id = 1; id <= kReplicaCount; ++id) {
    layout.members.push_back({.replica_id = id, .store = {id, fmt::format("node{}:1", id)}});
  }
  EXPECT_TRUE(loop->RunTask(catalog.UpdateVolume({layout, VolumeState::kActive})));
  disk.bytes.resize(kVolumeSize);
  RestartGateway();
}

VhostUserFixture::~VhostUserFixture() {
  gateway_.reset();
  RunIterations();
}

void VhostUserFixture::RestartGateway() {
  gateway_.reset();
  gateway_ = std::make_unique<Gateway>(*loop, key_value_store, disk, memory_budget);
}

void VhostUserFixture::ResizeVolume(uint64_t size_bytes) {
  VolumeRecord record = loop->RunTask(catalog.GetVolume("disk")).value();
  ++record.layout.generation;
  record.layout.size_bytes = size_bytes;
  EXPECT_TRUE(loop->RunTask(catalog.UpdateVolume(record)));
  if (disk.writer != nullptr) disk.writer->ReportDoubtfulLayout();
}

FileDescriptor VhostUserFixture::OpenSocket(const std::string& export_name) {
  std::array<int, 2> sockets{};
  WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  gateway_->GetServer().AddFrontEnd(export_name, FileDescriptor(sockets[0]));
  return FileDescriptor(sockets[1]);
}

std::unique_ptr<TestGuest> VhostUserFixture::CreateGuest(FrontEnd::Options options) {
  options.wait_for_input = [this, deadline = loop->GetTime() + 120s](int /*descriptor*/) -> Status {
    RunIterations(1);
    if (loop->GetTime() < deadline) return {};
    return MakeError(ErrorCode::kTimeout, "the back end does not reply");
  };
  return std::make_unique<TestGuest>(std::move(options));
}

void VhostUserFixture::Attach(TestGuest& guest, const std::string& export_name) {
  ASSERT_TRUE(guest.GetFrontEnd().Connect(OpenSocket(export_name)));
  const Status started = guest.GetFrontEnd().StartQueues();
  ASSERT_TRUE(started) << started.error().message;
}

std::unique_ptr<TestGuest> VhostUserFixture::StartGuest(FrontEnd::Options options) {
  std::unique_ptr<TestGuest> guest = CreateGuest(std::move(options));
  Attach(*guest);
  return guest;
}

void VhostUserFixture::RunIterations(int count) {
  while (count-- > 0) loop->RunTask(Sleep(*loop, Duration::zero()));
}

void VhostUserFixture::RunUntil(const std::function<bool()>& predicate) {
  const TimePoint deadline = loop->GetTime() + 60s;
  while (!predicate()) {
    ASSERT_LT(loop->GetTime(), deadline);
    RunIterations(1);
  }
}

uint8_t VhostUserFixture::Execute(TestGuest& guest, const TestRequest& request) {
  const size_t old_count = guest.GetCompletions(request.queue_index).size();
  guest.Submit(request);
  RunUntil([&] { return guest.GetCompletions(request.queue_index).size() > old_count; });
  return *request.status;
}

void VhostUserFixture::ExpectWorkingDisk(TestGuest& guest, uint16_t queue_index) {
  const std::string data(kSectorSize, static_cast<char>(loop->GenerateRandom() | 1));
  EXPECT_EQ(Execute(guest, guest.Build(VIRTIO_BLK_T_OUT, 100, data, queue_index)), VIRTIO_BLK_S_OK);
  const TestRequest read =
      guest.Build(VIRTIO_BLK_T_IN, 100, std::string(kSectorSize, 0), queue_index);
  EXPECT_EQ(Execute(guest, read), VIRTIO_BLK_S_OK);
  EXPECT_EQ(std::string(read.data.begin(), read.data.end()), data);
}

std::string VhostUserFixture::ReadVolume(uint64_t offset, size_t size) const {
  return {reinterpret_cast<const char*>(&disk.bytes.at(offset)), size};
}

}  // namespace walbd::vhost_user
