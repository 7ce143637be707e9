#include "vmm/qemu/launch/named_files.h"

#include <gmock/gmock.h>

namespace pageferry::qemu {
namespace {

TEST(NamedFiles, AreFoundInEverySpelling) {
  for (const char* word :
       {"/vms/a,b: c", "file=/vms/a,,b: c", "if=none,file.filename=/vms/a,,b: c,format=raw",
        "file=file:/vms/a,,b: c", R"({"file": {"filename": "\/vms\/\u0061,b: c"}})",
        "json:{'filename':'/vms/a,b: c'}"}) {
    const std::vector<std::string> command{"qemu", "-option", word};
    EXPECT_THAT(files_named_in(command), testing::Contains("/vms/a,b: c")) << word;
  }
}

}  // namespace
}  // namespace pageferry::qemu
