#include <absl/container/btree_map.h>

#include <utility>

#include "gateway/nbd/protocol.h"
#include "tests/sim/cluster/attachment.h"

namespace walbd::sim {
namespace {

constexpr size_t kGreetingSize = 18;
constexpr size_t kExportReplySize = 10;
constexpr size_t kSimpleReplySize = 16;

// A minimal NBD client: NBD_OPT_EXPORT_NAME and simple replies.
class NbdAttachment final : public Attachment, private Volume, private StreamHandler {
 public:
  NbdAttachment(EventLoop& loop, const std::string& address, std::string_view volume_name,
                Callbacks callbacks)
      : callbacks_(std::move(callbacks)), stream_(loop.Connect(address)) {
    stream_->SetHandler(this);
    nbd::SendFields(*stream_, uint32_t{nbd::kHandshakeFixedNewstyle | nbd::kHandshakeNoZeroes},
                    nbd::kOptionMagic, nbd::Option::kExportName,
                    static_cast<uint32_t>(volume_name.size()), volume_name);
  }

  Volume& GetVolume() override { return *this; }
  std::string DescribeState() const override {
    return size_bytes_ == 0 ? "negotiating NBD" : "waiting for NBD replies";
  }

 private:
  struct PendingRequest {
    uint64_t reply_size = 0;
    Callback<Result<BufferList>> done;
  };

  uint64_t GetSize() const override { return size_bytes_; }

  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override {
    SendRequest(nbd::Command::kRead, offset, size, {size, std::move(done)});
  }

  void Write(uint64_t offset, Buffer data, Callback<Status> done) override {
    SendUpdate(nbd::Command::kWrite, offset, data.size(), std::move(done));
    stream_->Send(std::move(data));
  }

  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override {
    SendUpdate(nbd::Command::kWriteZeroes, offset, size, std::move(done));
  }

  void GetAllocation(uint64_t /*offset*/, uint64_t /*size*/,
                     Callback<std::vector<AllocationExtent>> /*done*/) override {
    AbortOnFailedCheck("block status needs structured replies");
  }

  void SendUpdate(nbd::Command command, uint64_t offset, uint64_t size, Callback<Status> done) {
    auto on_reply = [done = std::move(done)](const Result<BufferList>& reply) mutable {
      done(reply ? Status() : std::unexpected(reply.error()));
    };
    SendRequest(command, offset, size, {0, std::move(on_reply)});
  }

  void SendRequest(nbd::Command command, uint64_t offset, uint64_t size, PendingRequest request) {
    pending_requests_.emplace(next_cookie_, std::move(request));
    nbd::SendFields(*stream_, nbd::kRequestMagic, uint16_t{0}, command, next_cookie_++, offset,
                    static_cast<uint32_t>(size));
  }

  Consumption OnReceive(const Buffer& data) override {
    if (size_bytes_ != 0) return ReceiveReply(data);
    constexpr size_t kHandshakeSize = kGreetingSize + kExportReplySize;
    if (data.size() < kHandshakeSize) return {0, kHandshakeSize};
    size_bytes_ = nbd::FieldReader(data.span().subspan(kGreetingSize)).Read<uint64_t>();
    Read(0, 1, [this](const Result<BufferList>& /*data*/) { callbacks_.on_attached(); });
    return {kHandshakeSize, kSimpleReplySize};
  }

  Consumption ReceiveReply(const Buffer& data) {
    nbd::FieldReader reader(data.span());
    WALBD_CHECK(reader.Read<uint32_t>() == nbd::kSimpleReplyMagic);
    const auto error = reader.Read<uint32_t>();
    const auto found = pending_requests_.find(reader.Read<uint64_t>());
    WALBD_CHECK(found != pending_requests_.end());
    const size_t payload_size = error == 0 ? found->second.reply_size : 0;
    if (data.size() < kSimpleReplySize + payload_size) return {0, kSimpleReplySize + payload_size};
    Callback<Result<BufferList>> done = std::move(found->second.done);
    pending_requests_.erase(found);
    if (error == 0) {
      done(BufferList{data.Slice(kSimpleReplySize, payload_size)});
    } else {
      done(MakeError(ErrorCode::kIo, "NBD error {}", error));
    }
    return {kSimpleReplySize + payload_size, kSimpleReplySize};
  }

  void OnClosed(const Error& error) override {
    std::exchange(callbacks_.on_stopped, nullptr)(error);
  }

  Callbacks callbacks_;
  std::unique_ptr<Stream> stream_;
  uint64_t size_bytes_ = 0;
  uint64_t next_cookie_ = 0;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;
};

}  // namespace

std::unique_ptr<Attachment> AttachWithNbd(EventLoop& guest_loop, const std::string& address,
                                          const std::string& volume_name,
                                          Attachment::Callbacks callbacks) {
  return std::make_unique<NbdAttachment>(guest_loop, address, volume_name, std::move(callbacks));
}

}  // namespace walbd::sim
