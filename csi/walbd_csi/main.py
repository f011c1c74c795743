"""Serves CSI on a Unix socket."""

import argparse
import logging
import os
import re
import signal
import threading
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from .api_client import ApiClient
from .common import CsiError, Json
from .controller import ControllerService
from .devices import Devices
from .messages import CLASSES, CONTROLLER_SERVICE, ONLINE_EXPANSION, SERVICES, Message
from .node import NodeService

DRIVER_NAME = "csi.walbd"
DRIVER_VERSION = "1.0"
THREAD_COUNT = 64
STOP_TIMEOUT_SECONDS = 10


class IdentityService:
    def get_plugin_info(self, _request: Message) -> Json:
        return {"name": DRIVER_NAME, "vendor_version": DRIVER_VERSION}

    def get_plugin_capabilities(self, _request: Message) -> Json:
        return {"capabilities": [{"service": {"type": CONTROLLER_SERVICE}},
                                 {"volume_expansion": {"type": ONLINE_EXPANSION}}]}

    def probe(self, _request: Message) -> Json:
        """It does not ask walbd, because a restart of the driver would not end an outage."""
        return {}


def create_method_handler(function: Callable[[Message], Json], request_type: str,
                          response_type: str) -> grpc.RpcMethodHandler:
    def handle_request(request: Message, context: grpc.ServicerContext) -> Message:
        try:
            return CLASSES[response_type](**function(request))
        except (CsiError, OSError) as error:
            logging.warning("%s: %s", function.__name__, error)
            return context.abort(getattr(error, "code", grpc.StatusCode.INTERNAL), str(error))

    return grpc.unary_unary_rpc_method_handler(
        handle_request, CLASSES[request_type].FromString, CLASSES[response_type].SerializeToString)


def add_service(server: grpc.Server, name: str, service: object) -> None:
    """`service` has each method of `name`, in snake case."""
    handlers = {method: create_method_handler(
        getattr(service, re.sub(r"(?<!^)(?=[A-Z])", "_", method).lower()), *types)
        for method, types in SERVICES[name].items()}
    server.add_generic_rpc_handlers(
        [grpc.method_handlers_generic_handler(f"csi.v1.{name}", handlers)])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="walbd-csi", description=__doc__)
    parser.add_argument("--socket", type=Path, required=True)
    parser.add_argument("--api", metavar="URL,...", help="serve the controller service")
    parser.add_argument("--credentials", type=Path, metavar="DIRECTORY", help="of a provisioner")
    parser.add_argument("--gateway-config", type=Path, metavar="FILE",
                        help="serve the node service with this host's gateway")
    parser.add_argument("--walbd", default="walbd", help="the executable")
    arguments = parser.parse_args()
    if not (arguments.api or arguments.gateway_config) or bool(arguments.api) != bool(
            arguments.credentials):
        parser.error("pass --api with --credentials, or --gateway-config, or all three")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    server = grpc.server(ThreadPoolExecutor(THREAD_COUNT))
    add_service(server, "Identity", IdentityService())
    if arguments.api:
        add_service(server, "Controller", ControllerService(
            ApiClient(arguments.api.split(","), arguments.credentials)))
    if arguments.gateway_config:
        gateway_name = tomllib.loads(arguments.gateway_config.read_text())["gateway"]["name"]
        devices = Devices(arguments.walbd, arguments.gateway_config)
        add_service(server, "Node", NodeService(gateway_name, devices))
        threading.Thread(target=devices.monitor_devices, daemon=True).start()
    # Whoever can connect controls the volumes.
    previous_mask = os.umask(0o077)
    server.add_insecure_port(f"unix:{arguments.socket}")
    os.umask(previous_mask)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: server.stop(STOP_TIMEOUT_SECONDS))
    server.start()
    logging.info("%s is ready at %s", DRIVER_NAME, arguments.socket)
    server.wait_for_termination()
