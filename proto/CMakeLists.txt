pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

set(stem ${CMAKE_CURRENT_BINARY_DIR}/pageferry/v1/agent)
add_custom_command(
  OUTPUT ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h
  COMMAND ${PROTOC} -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=. --grpc_out=.
          --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} pageferry/v1/agent.proto
  DEPENDS pageferry/v1/agent.proto)

pageferry_library(proto SOURCES ${stem}.pb.cc ${stem}.grpc.pb.cc LINKS PkgConfig::GRPC)
target_include_directories(pf_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(pf_proto PRIVATE -w)
