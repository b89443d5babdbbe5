// OpenSSL's functions, loaded when a process first has a key. Linking to them would slow the start
// of every program that does not encrypt. See journal/2120-encryption.md.
#pragma once

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <cstddef>
#include <memory>

namespace relay::os {

class OpenSsl {
  void* handle_;

  template <typename Function>
  Function* find(const char* name) const {
    return reinterpret_cast<Function*>(find_symbol(name));
  }
  void* find_symbol(const char* name) const;
  OpenSsl();

 public:
  template <typename Object>
  using Owned = std::unique_ptr<Object, void (*)(Object*)>;

  /// Throws Error if OpenSSL is not installed. It is never unloaded.
  static const OpenSsl& get();

  /// Unless `has_worked`, throws std::bad_alloc or else Error, "could not <action>: <why>".
  void check(bool has_worked, const char* action) const;

#define RELAY_OPENSSL_FUNCTION(name) decltype(::name)* const name = find<decltype(::name)>(#name)
  RELAY_OPENSSL_FUNCTION(BIO_clear_flags);
  RELAY_OPENSSL_FUNCTION(BIO_get_data);
  RELAY_OPENSSL_FUNCTION(BIO_meth_new);
  RELAY_OPENSSL_FUNCTION(BIO_meth_set_ctrl);
  RELAY_OPENSSL_FUNCTION(BIO_meth_set_read);
  RELAY_OPENSSL_FUNCTION(BIO_meth_set_write);
  RELAY_OPENSSL_FUNCTION(BIO_new);
  RELAY_OPENSSL_FUNCTION(BIO_set_data);
  RELAY_OPENSSL_FUNCTION(BIO_set_flags);
  RELAY_OPENSSL_FUNCTION(ERR_clear_error);
  RELAY_OPENSSL_FUNCTION(ERR_get_error);
  RELAY_OPENSSL_FUNCTION(ERR_reason_error_string);
  RELAY_OPENSSL_FUNCTION(EVP_CIPHER_CTX_ctrl);
  RELAY_OPENSSL_FUNCTION(EVP_CIPHER_CTX_free);
  RELAY_OPENSSL_FUNCTION(EVP_CIPHER_CTX_new);
  RELAY_OPENSSL_FUNCTION(EVP_CipherFinal_ex);
  RELAY_OPENSSL_FUNCTION(EVP_CipherInit_ex);
  RELAY_OPENSSL_FUNCTION(EVP_CipherUpdate);
  RELAY_OPENSSL_FUNCTION(EVP_PKEY_CTX_ctrl);
  RELAY_OPENSSL_FUNCTION(EVP_PKEY_CTX_free);
  RELAY_OPENSSL_FUNCTION(EVP_PKEY_CTX_new_id);
  RELAY_OPENSSL_FUNCTION(EVP_PKEY_derive);
  RELAY_OPENSSL_FUNCTION(EVP_PKEY_derive_init);
  RELAY_OPENSSL_FUNCTION(EVP_aes_256_gcm);
  RELAY_OPENSSL_FUNCTION(EVP_sha256);
  RELAY_OPENSSL_FUNCTION(OPENSSL_init_crypto);
  RELAY_OPENSSL_FUNCTION(OPENSSL_init_ssl);
  RELAY_OPENSSL_FUNCTION(SSL_CIPHER_find);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_clear_options);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_ctrl);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_free);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_new);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_block_padding);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_ciphersuites);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_num_tickets);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_psk_find_session_callback);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_psk_use_session_callback);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_security_level);
  RELAY_OPENSSL_FUNCTION(SSL_CTX_set_verify);
  RELAY_OPENSSL_FUNCTION(SSL_SESSION_free);
  RELAY_OPENSSL_FUNCTION(SSL_SESSION_new);
  RELAY_OPENSSL_FUNCTION(SSL_SESSION_set1_master_key);
  RELAY_OPENSSL_FUNCTION(SSL_SESSION_set_cipher);
  RELAY_OPENSSL_FUNCTION(SSL_SESSION_set_protocol_version);
  RELAY_OPENSSL_FUNCTION(SSL_do_handshake);
  RELAY_OPENSSL_FUNCTION(SSL_free);
  RELAY_OPENSSL_FUNCTION(SSL_get_rbio);
  RELAY_OPENSSL_FUNCTION(SSL_key_update);
  RELAY_OPENSSL_FUNCTION(SSL_new);
  RELAY_OPENSSL_FUNCTION(SSL_read_ex);
  RELAY_OPENSSL_FUNCTION(SSL_session_reused);
  RELAY_OPENSSL_FUNCTION(SSL_set_accept_state);
  RELAY_OPENSSL_FUNCTION(SSL_set_bio);
  RELAY_OPENSSL_FUNCTION(SSL_set_connect_state);
  RELAY_OPENSSL_FUNCTION(SSL_set_verify);
  RELAY_OPENSSL_FUNCTION(SSL_write_ex);
  RELAY_OPENSSL_FUNCTION(TLS_method);
#undef RELAY_OPENSSL_FUNCTION
};

inline const unsigned char* as_unsigned(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}
inline unsigned char* as_unsigned(std::byte* bytes) {
  return reinterpret_cast<unsigned char*>(bytes);
}

}  // namespace relay::os
