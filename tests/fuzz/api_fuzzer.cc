// Passes the bytes of an API connection, in pieces of one size, to its parser and its validation.

#include <string>

#include "api/openapi.h"
#include "base/check.h"
#include "tests/fuzz/fuzz_input.h"

namespace walbd::fuzz {

void RunFuzzInput(FuzzInput& input) {
  const size_t piece_size = input.Take<uint16_t>() + 1;
  // Random bytes rarely form a header, so the validation also gets them directly.
  const ByteSpan target = input.TakeBytes(input.Take());
  const ByteSpan body = input.TakeBytes(input.Take());
  for (const char* method : {"GET", "PUT", "PATCH"}) {
    std::ignore =
        api::ValidateRequest({method, "/v1/volumes" + std::string(target.begin(), target.end()),
                              std::string(body.begin(), body.end())});
  }
  api::RequestParser parser;
  std::string unconsumed;
  while (!input.IsEmpty()) {
    const ByteSpan piece = input.TakeBytes(piece_size);
    unconsumed.append(piece.begin(), piece.end());
    while (true) {
      const auto progress = parser.Parse(unconsumed);
      if (!progress) return;
      WALBD_CHECK(progress->consumed_bytes <= unconsumed.size());
      unconsumed.erase(0, progress->consumed_bytes);
      if (!progress->request) break;
      WALBD_CHECK(progress->request->body.size() <= api::kMaxBodyBytes);
      std::ignore = api::ValidateRequest(*progress->request);
    }
  }
}

}  // namespace walbd::fuzz
