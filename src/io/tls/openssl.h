#pragma once

// Ownership and errors of OpenSSL objects.

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>

namespace walbd::tls {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using Owned = std::unique_ptr<T, Deleter<Free>>;

using BioPointer = Owned<BIO, BIO_free>;
using CertificatePointer = Owned<X509, X509_free>;
using KeyPointer = Owned<EVP_PKEY, EVP_PKEY_free>;
using SslContextPointer = Owned<SSL_CTX, SSL_CTX_free>;
using SslPointer = Owned<SSL, SSL_free>;

// Describes the oldest error in this thread's queue, and clears the queue.
inline std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace walbd::tls
