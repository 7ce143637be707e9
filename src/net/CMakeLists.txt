find_package(OpenSSL 3.0 REQUIRED)

pageferry_library(net
  SOURCES buffered_socket.cc byte_queue.cc certs.cc endpoint.cc listener.cc openssl.cc
          plain_transport.cc stream.cc tcp_socket.cc tls_context.cc tls_error.cc tls_transport.cc
  LINKS pf_os OpenSSL::SSL)

pageferry_test(net
  SOURCES certs_test.cc endpoint_test.cc handshake_test.cc stream_test.cc tcp_socket_test.cc)
