#pragma once

// The OpenAPI document, openapi.json, is the server's only list of paths, parameters and request
// fields. This file matches a request against it, so that a handler sees only valid input.

#include <expected>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "api/request_parser.h"

namespace walbd::api {

std::string_view GetOpenApiText();

struct ValidRequest {
  std::string operation_id;
  nlohmann::json parameters = nlohmann::json::object();  // Of the path and the query, by name.
  nlohmann::json body = nlohmann::json::object();
};

// Fails with status 400, 404 or 405. An unknown parameter or field is an error.
std::expected<ValidRequest, HttpError> ValidateRequest(const HttpRequest& request);

}  // namespace walbd::api
