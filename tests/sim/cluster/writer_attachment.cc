#include <utility>

#include "controller/clone_admin.h"
#include "gateway/export.h"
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
    on_stopped_ = std::move(options.on_stopped);
    options.on_stopped = [this](Error error) { ReportStopped(std::move(error)); };
    options.on_layout_refresh_needed = [this] {
      if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RefreshLayout());
    };
    options.ancestor_access.find_layout = MakeLayoutLookup(gateway.GetMetadata());
    tasks_.Spawn(CreateWriter(std::move(options)));
  }

  Volume& GetVolume() override { return *writer_; }
  Writer* GetWriter() override { return writer_.get(); }
  std::string DescribeState() const override {
    return writer_ ? writer_->DescribeState() : "looking the volume up";
  }
  void EndAttachment(Callback<> done) override {
    is_releasing_ = true;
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
    if (!layout) co_return;
    writer_->UpdateLayout(*layout);
    // A writer never takes a smaller layout, which follows when a restore of etcd undoes a resize.
    // A gateway repeats every release that times out. The simulator repeats only this one, so that
    // any other release that does not end fails the seed.
    if (is_releasing_ && layout->size_bytes < writer_->GetSize()) {
      release_timer_.StartOrKeepEarlier(Export::kDrainTimeout);
    }
  }

  // May destroy this object.
  void ReportStopped(Error error) { std::exchange(on_stopped_, nullptr)(std::move(error)); }

  Host& gateway_;
  std::string volume_name_;
  Catalog catalog_;
  std::unique_ptr<Writer> writer_;
  Callback<> on_released_;  // Set only before the writer exists.
  Callback<Error> on_stopped_;
  bool is_releasing_ = false;
  Timer release_timer_{gateway_.GetProcess(), [this] {
                         ReportStopped({ErrorCode::kTimeout, "the release has timed out"});
                       }};
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             AttachMode mode, Attachment::Callbacks callbacks,
                                             bool expects_writes) {
  return AttachWithWriter(gateway, std::move(volume_name),
                          {.mode = mode,
                           .expects_writes = expects_writes,
                           .on_attached = std::move(callbacks.on_attached),
                           .on_stopped = std::move(callbacks.on_stopped)});
}

std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             WriterOptions options) {
  return std::make_unique<WriterAttachment>(gateway, std::move(volume_name), std::move(options));
}

}  // namespace walbd::sim
