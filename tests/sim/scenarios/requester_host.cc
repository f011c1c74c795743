#include "tests/sim/scenarios/requester_host.h"

#include <absl/strings/str_split.h>

#include <cstring>
#include <utility>
#include <vector>

#include "admin/suspension_watch.h"
#include "metadata/keys.h"

namespace walbd::sim {

// Sends each transaction in a later iteration of the loop, so that a pause can fall between the
// decision to commit and the commit.
class RequesterHost::ObservedStore final : public KeyValueStore {
 public:
  explicit ObservedStore(KeyValueStore& store) : store_(store) {}

  Task<Result<Revision>> Commit(Transaction transaction) override {
    co_await Sleep(GetLoop(), 20us);
    co_return co_await store_.Commit(std::move(transaction));
  }
  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    Result<RangePage> page = co_await store_.ReadRange(request);
    has_read_volume_record |=
        page && !page->entries.empty() && request.begin_key.starts_with(keys::kVolumePrefix);
    co_return page;
  }

  EventLoop& GetLoop() const override { return store_.GetLoop(); }
  Task<Result<LeaseId>> GrantLease(Duration time_to_live) override {
    return store_.GrantLease(time_to_live);
  }
  Task<Status> RenewLease(LeaseId lease_id) override { return store_.RenewLease(lease_id); }
  Task<Status> RevokeLease(LeaseId lease_id) override { return store_.RevokeLease(lease_id); }
  Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) override {
    return store_.Watch(std::move(prefix), after_revision, std::move(on_event));
  }

  bool has_read_volume_record = false;

 private:
  KeyValueStore& store_;
};

RequesterHost::RequesterHost(Cluster& cluster, std::string name)
    : Host(cluster.GetSimulation(), cluster.GetMetadataServer(), std::move(name),
           Role::kController) {}

RequesterHost::~RequesterHost() { Kill(KillMode::kCrash); }

void RequesterHost::OnStart() {
  store_ = std::make_unique<ObservedStore>(GetMetadata());
  server_ = std::make_unique<api::ApiServer>(ClusterAccess{*store_, GetStoreClient(), kLayoutKey});
  WALBD_CHECK(server_->Listen(GetAddress()).has_value());
}

void RequesterHost::OnKill(KillMode /*mode*/) {
  commands_.CancelAll();
  server_.reset();
  store_.reset();
}

void RequesterHost::StartCommand(const Command& command, std::optional<Status>& result) {
  store_->has_read_volume_record = false;
  commands_.Spawn(RunCommand(command, result));
}

bool RequesterHost::HasReadVolumeRecord() const { return store_->has_read_volume_record; }

Task<> RequesterHost::RunCommand(Command command, std::optional<Status>& result) {
  SuspensionWatch watch(GetProcess());
  CommandScope scope{.check_requester = watch.MakeCheck()};
  const ClusterAccess cluster{*store_, GetStoreClient(), kLayoutKey, nullptr, &scope};
  result = co_await command(cluster);
}

ApiCall::ApiCall(EventLoop& loop, const std::string& address, const std::string& request)
    : stream_(loop.Connect(address)) {
  std::vector<std::string> parts = absl::StrSplit(request, absl::MaxSplits(' ', 2));
  parts.resize(3);
  const std::string text = fmt::format(
      "{} /v1{} HTTP/1.1\r\nHost: walbd\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
      parts[0], parts[1], parts[2].size(), parts[2]);
  stream_->SetHandler(this);
  std::memcpy(stream_->AllocateSendBytes(text.size()), text.data(), text.size());
}

StreamHandler::Consumption ApiCall::OnReceive(const Buffer& data) {
  response_.append(reinterpret_cast<const char*>(data.data()), data.size());
  return {data.size()};
}

void ApiCall::OnClosed(const Error& error) {
  if (response_.starts_with("HTTP/1.1 2")) {
    result_ = Status();
    return;
  }
  const bool is_not_found = response_.starts_with("HTTP/1.1 404");
  result_ = MakeError(is_not_found ? ErrorCode::kNotFound : ErrorCode::kUnavailable, "{}",
                      response_.empty() ? error.message : response_);
}

}  // namespace walbd::sim
