#include "cli/adopt/hazardous_domains.h"

#include <fmt/ranges.h>

#include <pugixml.hpp>

#include "cli/adopt/steps.h"
#include "daemon/printable.h"

namespace pageferry::cli {
namespace {

bool is_safe(std::string_view bus, std::string_view model) {
  if (bus == "scsi") return model.starts_with("virtio") || model == "lsisas1068";
  return model.contains("xhci") || model.contains("ehci");
}

// Returns the model of a controller that has a disk and is not known to be safe, or "".
std::string hazardous_controller_of(const pugi::xml_node& domain) {
  const pugi::xml_node devices = domain.child("devices");
  for (const pugi::xml_node controller : devices.children("controller")) {
    const std::string bus = controller.attribute("type").value();
    // The companions of a USB 2 controller get no disk.
    if ((bus != "scsi" && bus != "usb") || !controller.child("master").empty()) continue;
    std::string model =
        controller.attribute("model").as_string(bus == "scsi" ? "lsilogic" : "piix3-uhci");
    if (is_safe(bus, model)) continue;
    if (model == "vmpvscsi") return model;
    for (const pugi::xml_node disk : devices.children("disk")) {
      const pugi::xml_attribute place =
          disk.child("address").attribute(bus == "scsi" ? "controller" : "bus");
      if (disk.child("target").attribute("bus").value() == bus &&
          place.as_uint() == controller.attribute("index").as_uint())
        return model;
    }
  }
  return "";
}

// A static label is "USER:GROUP", and a plus marks a number. Any other has qemu.conf's user.
std::string own_user_of(const pugi::xml_node& domain) {
  std::string label =
      domain.select_node("seclabel[@type='static' and @model='dac']/label").node().child_value();
  std::erase_if(label, [](unsigned char c) { return c == '+' || std::isspace(c) != 0; });
  return label.substr(0, label.find(':'));
}

std::string hazards_of(const pugi::xml_node& domain, const AdmitsUser& admits) {
  std::vector<std::string> hazards;
  if (const std::string model = hazardous_controller_of(domain); !model.empty()) {
    hazards.push_back(fmt::format(
        "QEMU may crash or lose a request if it moves a domain while its {} controller is busy. "
        "Put that controller's disks on virtio-scsi.",
        printable(model)));
  }
  if (const std::string user = own_user_of(domain); !user.empty() && !admits(user)) {
    hazards.push_back(fmt::format(
        "Its QEMU runs as the user {}, whom the agent does not admit. On each host, add that user "
        "to local.vmm_users and to the group pageferry-vm.",
        printable(user)));
  }
  return fmt::format("{}", fmt::join(hazards, " "));
}

}  // namespace

Result<std::map<std::string, std::string>> find_hazardous_domains(
    const std::vector<std::filesystem::path>& folders, const AdmitsUser& admits) {
  std::map<std::string, std::string> found;
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& file : files_in(folder, ".xml")) {
      // A pipe would keep this waiting.
      if (std::error_code gone; !std::filesystem::is_regular_file(file, gone)) continue;
      const std::string xml = PF_TRY(read_text(file));
      pugi::xml_document document;
      // libvirt passes over a file that it cannot parse, too.
      if (!document.load_buffer(xml.data(), xml.size())) continue;
      const std::string why = hazards_of(document.select_node("//domain").node(), admits);
      if (!why.empty()) found[printable(file.stem())] = why;
    }
  }
  return found;
}

}  // namespace pageferry::cli
