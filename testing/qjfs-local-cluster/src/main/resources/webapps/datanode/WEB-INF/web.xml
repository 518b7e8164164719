<?xml version="1.0" encoding="UTF-8"?>
<!-- The Apache DataNode does not start without a web application on its class path. -->
<web-app version="2.4" xmlns="http://java.sun.com/xml/ns/j2ee"/>
