"""What test_libvirt_postcopy_orders.py shares with other tests."""


from support.service.packaging import PACKAGING

ORDER = [str(PACKAGING / "libvirt/order-postcopy")]


def was_ordered(host):
    return any('"execute":"migrate-start-postcopy"' in line for line in host.dialogue())
