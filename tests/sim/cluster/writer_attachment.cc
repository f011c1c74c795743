#include <utility>

#include "metadata/catalog.h"
#include "tests/sim/cluster/attachment.h"

namespace walbd::sim {
namespace {

constexpr Duration kLookupRetryDelay = 200ms;

class WriterAttachment final : public Attachment {
 public:
  WriterAttachment(Host& gateway, std::string volume_name, WriterOptions options)
      : gateway_(gateway), volume_name_(std::move(volume_name)), catalog_(gateway.GetMetadata()) {
    options.owner_name = gateway.GetName();
    options.on_layout_doubtful = [this] {
      if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RefreshLayout());
    };
    tasks_.Spawn(CreateWriter(std::move(options)));
  }

  Volume& GetVolume() override { return *writer_; }
  std::string DescribeState() const override {
    return writer_ ? writer_->DescribeState() : "looking the volume up";
  }
  void EndAttachment(Callback<> done) override {
    if (writer_) return writer_->EndAttachment(std::move(done));
    on_released_ = std::move(done);
  }

 private:
  Task<> CreateWriter(WriterOptions options) {
    Result<VolumeLayout> layout = co_await catalog_.LookUpVolume(volume_name_);
    while (!layout) {
      co_await Sleep(gateway_.GetProcess(), kLookupRetryDelay);
      layout = co_await catalog_.LookUpVolume(volume_name_);
    }
    options.layout = *layout;
    writer_ = Writer::Create(gateway_.GetStoreClient(), std::move(options));
    if (on_released_) writer_->EndAttachment(std::move(on_released_));
  }

  Task<> RefreshLayout() {
    const Result<VolumeLayout> layout = co_await catalog_.LookUpVolume(volume_name_);
    if (layout) writer_->UpdateLayout(*layout);
  }

  Host& gateway_;
  std::string volume_name_;
  Catalog catalog_;
  std::unique_ptr<Writer> writer_;
  Callback<> on_released_;  // Set only before the writer exists.
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             AttachMode mode, Attachment::Callbacks callbacks) {
  return AttachWithWriter(gateway, std::move(volume_name),
                          {.mode = mode,
                           .on_attached = std::move(callbacks.on_attached),
                           .on_stopped = std::move(callbacks.on_stopped)});
}

std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             WriterOptions options) {
  return std::make_unique<WriterAttachment>(gateway, std::move(volume_name), std::move(options));
}

}  // namespace walbd::sim
