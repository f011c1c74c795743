#include "metadata/http_client.h"

#include <sys/epoll.h>

#include <array>
#include <cerrno>
#include <span>

#include "io/system_error.h"

namespace walbd {
namespace {

constexpr long kMaxConnectionCount = 128;
constexpr size_t kMaxResponseSize = 256 * kMiB;

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::Create(UringLoop& loop, CURL* transfer_template) {
  auto client = std::make_unique<HttpClient>(loop, transfer_template);
  client->epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  if (!client->epoll_.IsValid()) return MakeSystemError(errno, "epoll_create1");
  Result<std::unique_ptr<Watch>> watch =
      loop.WatchReadable(client->epoll_.Get(), [self = client.get()] { self->OnSocketsReady(); });
  if (!watch) return std::unexpected(watch.error());
  client->epoll_watch_ = std::move(*watch);
  return client;
}

HttpClient::HttpClient(UringLoop& loop, CURL* transfer_template)
    : loop_(loop),
      timer_(loop, [this] { RunTransfers(CURL_SOCKET_TIMEOUT, 0); }),
      template_(transfer_template, curl_easy_cleanup),
      multi_(curl_multi_init(), curl_multi_cleanup) {
  WALBD_CHECK(template_ && multi_);
  curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETFUNCTION, OnSocketChanged);
  curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi_.get(), CURLMOPT_TIMERFUNCTION, OnTimeoutChanged);
  curl_multi_setopt(multi_.get(), CURLMOPT_TIMERDATA, this);
  curl_multi_setopt(multi_.get(), CURLMOPT_MAX_HOST_CONNECTIONS, kMaxConnectionCount);
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kMaxConnectionCount);
}

// If epoll_ctl fails, the transfer ends at its timeout.
int HttpClient::OnSocketChanged(CURL* /*easy*/, curl_socket_t socket, int what, void* self,
                                void* /*unused*/) {
  const int epoll = static_cast<HttpClient*>(self)->epoll_.Get();
  ::epoll_ctl(epoll, EPOLL_CTL_DEL, socket, nullptr);
  if (what == CURL_POLL_REMOVE) return 0;
  epoll_event event{.data = {.fd = socket}};
  if ((what & CURL_POLL_IN) != 0) event.events |= EPOLLIN;
  if ((what & CURL_POLL_OUT) != 0) event.events |= EPOLLOUT;
  ::epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
  return 0;
}

int HttpClient::OnTimeoutChanged(CURLM* /*multi*/, long timeout_ms, void* self) {
  Timer& timer = static_cast<HttpClient*>(self)->timer_;
  if (timeout_ms < 0) {
    timer.Stop();
  } else {
    timer.Start(std::chrono::milliseconds(timeout_ms));
  }
  return 0;
}

void HttpClient::OnSocketsReady() {
  std::array<epoll_event, kMaxConnectionCount> events;
  const int ready_count = ::epoll_wait(epoll_.Get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(ready_count, 0))) {
    int curl_events = 0;
    if ((event.events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0) curl_events |= CURL_CSELECT_IN;
    if ((event.events & EPOLLOUT) != 0) curl_events |= CURL_CSELECT_OUT;
    RunTransfers(event.data.fd, curl_events);
  }
}

void HttpClient::RunTransfers(curl_socket_t socket, int events) {
  int count = 0;
  curl_multi_socket_action(multi_.get(), socket, events, &count);
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
    HttpPost* post = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &post);
    post->result_ = message->data.result;
    post->progress_.NotifyAll();
  }
  // The loop's clock is cached, so the timer can expire before libcurl's deadline. libcurl does
  // not announce an unchanged deadline again.
  long timeout_ms = -1;
  curl_multi_timeout(multi_.get(), &timeout_ms);
  OnTimeoutChanged(multi_.get(), timeout_ms, this);
}

HttpPost::HttpPost(HttpClient& client, const std::string& url, std::string body,
                   std::optional<Duration> timeout)
    : client_(client),
      body_(std::move(body)),
      error_text_(CURL_ERROR_SIZE, '\0'),
      progress_(client.loop_),
      easy_(curl_easy_duphandle(client.template_.get()), curl_easy_cleanup) {
  CURL* easy = easy_.get();
  WALBD_CHECK(easy != nullptr);
  curl_easy_setopt(easy, CURLOPT_URL, url.c_str());
  curl_easy_setopt(easy, CURLOPT_POSTFIELDS, body_.c_str());
  curl_easy_setopt(easy, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.value_or(0ms) / 1ms));
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, OnData);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(easy, CURLOPT_PRIVATE, this);
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, error_text_.data());
  if (curl_multi_add_handle(client_.multi_.get(), easy) != CURLM_OK) result_ = CURLE_FAILED_INIT;
}

HttpPost::~HttpPost() { curl_multi_remove_handle(client_.multi_.get(), easy_.get()); }

size_t HttpPost::OnData(char* data, size_t size, size_t count, void* self) {
  auto& post = *static_cast<HttpPost*>(self);
  if (post.response_.size() > kMaxResponseSize) return CURL_WRITEFUNC_ERROR;
  post.response_.append(data, size * count);
  post.progress_.NotifyAll();
  return size * count;
}

Status HttpPost::GetResult() const {
  WALBD_CHECK(result_.has_value());
  if (*result_ == CURLE_OK) return {};
  return MakeError(
      *result_ == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{}",
      error_text_.front() != '\0' ? error_text_.c_str() : curl_easy_strerror(*result_));
}

bool HttpPost::WasRequestSent() const {
  long request_size = 0;
  curl_easy_getinfo(easy_.get(), CURLINFO_REQUEST_SIZE, &request_size);
  return request_size != 0;
}

}  // namespace walbd
