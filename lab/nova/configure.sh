# shellcheck shell=bash
# The configuration files of the lab's Ceph and OpenStack, for openstack.sh.

configure_ceph() {
  cat >/etc/ceph/ceph.conf <<END
[global]
fsid = $(cat /proc/sys/kernel/random/uuid)
mon host = $MY_IP
osd pool default size = 1
osd pool default pg autoscale mode = off
osd crush chooseleaf type = 0
auth allow insecure global id reclaim = false
mon data avail crit = 0
paxos propose interval = 0.05
log to file = false
[mon]
mon data = /srv/ceph/mon
mgr initial modules = iostat
[mgr]
mgr data = /srv/ceph/mgr
[osd]
osd data = /srv/ceph/osd
osd objectstore = memstore
memstore device bytes = 21474836480
END
}

account() {
  printf '%s\n' "[$1]" 'auth_url = http://control:5000/v3' 'auth_type = password' 'password = x' \
    {project,user}'_domain_name = Default' {project_,user}'name = admin' 'region_name = RegionOne'
}
database() { printf '%s\n' "[$1]" "connection = mysql+pymysql://os:x@control/$2"; }

configure_openstack() {
  mkdir -p /etc/{nova,neutron,glance,placement,keystone} /var/lib/{nova/instances,neutron,glance}
  cp /usr/share/nova-common/api-paste.ini /etc/nova
  cp /usr/share/neutron-common/api-paste.ini /etc/neutron
  cp /usr/share/glance-common/glance-api-paste.ini /etc/glance
  cat >~/openrc <<END
export OS_AUTH_URL=http://control:5000/v3 OS_USERNAME=admin OS_PASSWORD=x OS_PROJECT_NAME=admin
export OS_USER_DOMAIN_NAME=Default OS_PROJECT_DOMAIN_NAME=Default OS_IDENTITY_API_VERSION=3
export PYTHONWARNINGS=ignore
END
  cat >/etc/keystone/keystone.conf <<END
$(database database keystone)
[identity]
password_hash_rounds = 4
[token]
expiration = 86400
END
  cat >/etc/placement/placement.conf <<END
$(database placement_database placement)
$(account keystone_authtoken)
END
  cat >/etc/glance/glance-api.conf <<END
[DEFAULT]
workers = 1
show_image_direct_url = true
show_multiple_locations = true
$(database database glance)
$(account keystone_authtoken)
[glance_store]
stores = rbd
default_store = rbd
rbd_store_pool = images
rbd_store_user = nova
rbd_store_ceph_conf = /etc/ceph/ceph.conf
rbd_thin_provisioning = true
[image_format]
require_image_format_match = false
[paste_deploy]
flavor = keystone
END
  configure_neutron
  configure_nova
}

configure_neutron() {
  cat >/etc/neutron/neutron.conf <<END
[DEFAULT]
core_plugin = ml2
service_plugins =
api_workers = 1
rpc_workers = 1
rpc_state_report_workers = 0
transport_url = rabbit://os:x@control
state_path = /var/lib/neutron
$(database database neutron)
$(account keystone_authtoken)
$(account nova)
[agent]
root_helper = env
polling_interval = 1
[oslo_concurrency]
lock_path = /run/lock
[experimental]
linuxbridge = true
[ml2]
type_drivers = flat
tenant_network_types =
mechanism_drivers = $SWITCH
[ovs]
datapath_type = netdev
bridge_mappings = net:br-net
[linux_bridge]
physical_interface_mappings = net:eth1
[vxlan]
enable_vxlan = false
[securitygroup]
enable_security_group = false
firewall_driver = noop
END
}

configure_nova() {
  touch /etc/nova/{nova-compute,lab}.conf
  cat >/etc/nova/nova.conf <<END
[DEFAULT]
host = $ME
my_ip = $MY_IP
transport_url = rabbit://os:x@control
state_path = /var/lib/nova
enabled_apis = osapi_compute
osapi_compute_workers = 1
compute_driver = libvirt.LibvirtDriver
vif_plugging_is_fatal = false
vif_plugging_timeout = 60
$(database api_database nova_api)
$(database database nova)
$(account keystone_authtoken)
$(account placement)
$(account neutron)
[compute]
cpu_shared_set = $(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)
[conductor]
workers = 1
[scheduler]
workers = 1
[filter_scheduler]
track_instance_changes = false
enabled_filters = ComputeFilter,ImagePropertiesFilter,NUMATopologyFilter,ServerGroupAntiAffinityFilter
[oslo_concurrency]
lock_path = /run/lock
# A kernel looks like a disk with a broken partition table.
[workarounds]
disable_deep_image_inspection = true
[vnc]
server_listen = 127.0.0.1
[nova_sys_admin]
helper_command = privsep-helper
[vif_plug_ovs_privileged]
helper_command = privsep-helper
[vif_plug_linux_bridge_privileged]
helper_command = privsep-helper
[libvirt]
virt_type = qemu
cpu_mode = custom
cpu_models = Nehalem
live_migration_scheme = ssh
images_type = rbd
images_rbd_pool = vms
images_rbd_ceph_conf = /etc/ceph/ceph.conf
rbd_user = nova
rbd_secret_uuid = $SECRET
disk_cachemodes = network=writeback
END
}
