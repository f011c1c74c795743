#include "api/api_service.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>
#include <utility>

#include "api/api_server.h"
#include "config/files.h"
#include "io/thread.h"
#include "io/uring_loop.h"
#include "metadata/etcd_client.h"

namespace walbd::api {
namespace {

constexpr std::string_view kLoopbackPrefix = "127.0.0.1:";
constexpr int kMaxListenAttempts = 8;  // Another socket may take a port that was just free.

Result<std::string> FindFreeLoopbackAddress() {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  if (::bind(socket.Get(), reinterpret_cast<const sockaddr*>(&address), size) != 0 ||
      ::getsockname(socket.Get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return MakeFileError("bind", "127.0.0.1");
  }
  return fmt::format("{}{}", kLoopbackPrefix, ntohs(address.sin_port));
}

class ThreadedApiService final : public ApiService {
 public:
  ThreadedApiService(std::unique_ptr<UringLoop> loop, std::unique_ptr<KeyValueStore> etcd,
                     uint64_t cluster_id, const LayoutKey& layout_key)
      : layout_key_(layout_key),
        loop_(std::move(loop)),
        etcd_(std::move(etcd)),
        stores_(*loop_, cluster_id),
        server_({*etcd_, stores_, layout_key_}) {}

  ~ThreadedApiService() override {
    loop_->Stop();
    if (thread_.joinable()) thread_.join();
  }

  Status Listen(const ApiConfig& config, const std::string& previous_address) {
    if (!config.listen_address.empty()) {
      address_ =
          config.advertised_address.empty() ? config.listen_address : config.advertised_address;
      return server_.Listen(config.listen_address);
    }
    address_ = previous_address;
    if (address_.starts_with(kLoopbackPrefix) && server_.Listen(address_)) return {};
    for (int attempt = 1;; ++attempt) {
      const Result<std::string> address = FindFreeLoopbackAddress();
      if (!address) return std::unexpected(address.error());
      address_ = *address;
      Status status = server_.Listen(address_);
      if (status || attempt == kMaxListenAttempts) return status;
    }
  }

  Status StartLoop() {
    Result<std::thread> thread = StartThread("api", [this] { loop_->Run(); });
    if (!thread) return std::unexpected(thread.error());
    thread_ = std::move(*thread);
    return {};
  }

  std::string GetAddress() const override { return address_; }

 private:
  const LayoutKey layout_key_;
  std::string address_;
  std::unique_ptr<UringLoop> loop_;
  // While `thread_` runs, only it uses the members below.
  std::unique_ptr<KeyValueStore> etcd_;
  StoreClient stores_;
  ApiServer server_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<ApiService>> ApiService::Start(const Config& config,
                                                      const LayoutKey& layout_key,
                                                      const std::string& previous_address) {
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(loop.error());
  Result<std::unique_ptr<KeyValueStore>> etcd = CreateEtcdClient(**loop, config.etcd);
  if (!etcd) return std::unexpected(etcd.error());
  auto service = std::make_unique<ThreadedApiService>(std::move(*loop), std::move(*etcd),
                                                      config.cluster_id, layout_key);
  Status status = service->Listen(config.api, previous_address);
  if (status) status = service->StartLoop();
  if (!status)
    return MakeError(status.error().code, "cannot serve the API: {}", status.error().message);
  return service;
}

}  // namespace walbd::api
